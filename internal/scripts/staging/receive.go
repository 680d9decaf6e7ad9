package staging

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// So many goroutines hash what the receiver has, and so many wait for files to reach the disk.
const hashers, finishers = 8, 64

// What is on its way is lost with a connection, and buffers could hold a gigabyte. So the receiver asks for only a part
// of the whole at a time, in steps of blocksInWant. That is an 8th, up to usualWindow, or a 32nd if that is more.
const usualWindow, blocksInWant = 64 << 20, 8

func windowFor(total int64) int64 {
	return max(blocksInWant*blockSize, min(total/8, usualWindow), total/32)
}

// A receiver is the receiving end of one try.
type receiver struct {
	*try
	list *listing
	// trees has the named paths here, and earlier those that are found in the order's earlier folders.
	trees   []*tree
	earlier [][]*tree
	// folders has those that have been listed, and whether this try has made them.
	folders map[entryName]bool
	// files has those that have been asked for and are not complete, by entry.
	files     sync.Map
	finishing errgroup.Group
	// mark is in the names of this try's partial files. Unnamed has the files that may have one, by entry.
	mark      string
	unnamed   sync.Map
	leftovers leftovers
	// ready has the files and links that are about to be named, and has room for all. Arrivals has those that have been.
	ready    chan *incoming
	mu       sync.Mutex
	arrivals []arrival
	// unfinished counts them too, and one more until all are asked for. Complete is closed when it is zero.
	unfinished atomic.Int64
	complete   chan struct{}
	// incomplete is set once it has failed to write one.
	incomplete atomic.Bool
	// awaited counts the bytes that have been asked for with no hash, and have not come. Arrived is signalled when it falls.
	awaited atomic.Int64
	arrived chan struct{}
}

type entryName struct {
	path uint32
	name string
}

func (t *try) receive(listings <-chan *listing) error {
	r := &receiver{try: t, folders: map[entryName]bool{}, complete: make(chan struct{}), arrived: make(chan struct{}, 1)}
	select {
	case r.list = <-listings:
	case <-t.over.Done():
		return nil
	}
	if err := r.admit(); err != nil {
		return err
	} else if r.ledger.isDelivered() {
		r.done.Store(r.bytes.Load())
		r.Tidy()
		return r.lastWord()
	}
	slices.Sort(r.list.seen)
	r.trees, r.earlier = make([]*tree, len(t.Order.Paths)), make([][]*tree, len(t.Order.Paths))
	r.mark, r.leftovers, r.ready = rand.Text(), leftovers{}, make(chan *incoming, len(r.list.entries))
	r.finishing.SetLimit(finishers)
	r.unfinished.Store(1)
	var readers sync.WaitGroup
	for _, c := range t.data {
		readers.Go(func() { t.end(r.readBlocks(c)) })
	}
	readers.Go(func() { t.end(r.nameAll()) })
	t.end(r.fetch())
	readers.Wait()
	_ = r.finishing.Wait() // Their errors have ended the try.
	r.leavePartials()
	for _, trees := range append(r.earlier, r.trees) {
		closeTrees(trees)
	}
	return nil
}

// admit adds up the listing, and makes the working folder.
func (r *receiver) admit() error {
	var total int64
	for _, e := range r.list.entries {
		if e.Size < 0 || e.Size > math.MaxInt64/2-total {
			return errGarbled
		}
		total += e.Size
	}
	if r.bytes.Store(total); r.Order.Limit != 0 && total > r.Order.Limit {
		return fmt.Errorf("its %s are more than the %s that the host lets a guest's piece stage in", units.FormatBytes(total), units.FormatBytes(r.Order.Limit))
	}
	if r.Order.Home {
		return nil
	} else if err := os.MkdirAll(r.Dir, 0o777); err != nil {
		return localError{fmt.Errorf("cannot make the piece's working folder: %w", bare(err))}
	}
	r.ledger.read()
	return nil
}

// fetch returns the try's outcome.
func (r *receiver) fetch() error {
	if err := r.askForAll(); err != nil {
		return err
	} else if err := r.removeLeftovers(); err != nil {
		return err
	}
	r.finishOne()
	select {
	case <-r.complete:
	case <-r.over.Done():
		return r.over.Err()
	}
	if err := r.syncFolders(); err != nil {
		return err
	}
	if err := r.tellArrivals(); err != nil {
		return err
	}
	r.clearShelves()
	return r.lastWord()
}

func (r *receiver) lastWord() error {
	report := r.progress()
	if report.Finished = true; !r.Order.Results && utf8.ValidString(r.Dir) {
		report.Folder = r.Dir
	}
	r.troubles.fill(report)
	report.AtHome = report.Missing && r.hasUnlisted()
	return verdict{report, true}
}

// hasUnlisted reports whether this end has each named path that the sender lacks, from a time since the job was submitted.
func (r *receiver) hasUnlisted() bool {
	for i, named := range r.Order.Paths {
		var stat syscall.Stat_t
		if r.trees[i] == nil && (syscall.Stat(filepath.Join(r.Dir, named), &stat) != nil || !r.shared[i] && stat.Ctim.Nano() < r.Order.Submitted) {
			return false
		}
	}
	return true
}

func (r *receiver) finishOne() {
	if r.unfinished.Add(-1) == 0 {
		close(r.complete)
	}
}

// An offer is a block that the receiver may have already.
type offer struct {
	file   *incoming
	number int64
}

// askForAll goes through the listing. It makes folders and links, and asks for files.
func (r *receiver) askForAll() (err error) {
	var hashing sync.WaitGroup
	offers := make(chan offer, 4*hashers)
	for range hashers {
		hashing.Go(func() { r.hashOffers(offers) })
	}
	for i := 0; i < len(r.list.entries) && err == nil; i++ {
		if err = r.over.Err(); err == nil {
			err = r.place(uint32(i), offers)
		}
	}
	close(offers)
	if hashing.Wait(); err != nil {
		return err
	}
	return r.data[0].flush()
}

// place takes one entry. Its folder must have been listed before it, so that no link lies on its way.
func (r *receiver) place(index uint32, offers chan<- offer) error {
	e := r.list.entries[index]
	name, mode := string(e.Name), modeOf(e)
	fresh, listed := r.folders[entryName{e.Path, path.Dir(name)}]
	switch {
	case int(e.Path) >= len(r.trees), r.shared[e.Path], (name == "") != (r.trees[e.Path] == nil):
		return errGarbled
	case name == "":
		if err := r.openTrees(e); err != nil || mode.IsDir() {
			return err
		}
	case !listed, name != path.Clean(name), path.Base(name) == "..", name == ".", isTuttis(path.Base(name)):
		return errGarbled
	}
	to := r.trees[e.Path]
	switch {
	case mode.IsDir():
		made, err := makeFolder(to.root, name, mode)
		r.folders[entryName{e.Path, name}] = made
		if err == nil && !made {
			err = r.findLeftovers(e.Path, name)
		}
		return to.blame("make the folder", e, err)
	case mode.IsRegular(), mode.Type() == fs.ModeSymlink && e.Size == 0 && staysInside(name, string(e.Target)):
		return r.ask(index, fresh, offers)
	}
	return errGarbled
}

func (r *receiver) openTrees(top *wire.CopyFrame_Entry) (err error) {
	named, folder := r.Order.Paths[top.Path], modeOf(top).IsDir()
	if err := r.checkLink(named); err != nil {
		return r.unopened(named).blame("write", top, err)
	} else if r.trees[top.Path], err = r.openTree(r.Dir, named, modeOf(top), true); err != nil {
		return r.trees[top.Path].blame("write", top, err)
	}
	if folder {
		r.folders[entryName{top.Path, "."}] = false
	}
	for _, dir := range r.Order.Earlier {
		if t, err := r.openTree(dir, named, modeOf(top), false); err == nil {
			r.earlier[top.Path] = append(r.earlier[top.Path], t)
		}
	}
	return r.trees[top.Path].blame("write", top, r.findLeftovers(top.Path, "."))
}

var errNoFolder = errors.New("a file or a link has that name there")

func makeFolder(root *os.Root, name string, mode fs.FileMode) (made bool, _ error) {
	err := root.Mkdir(name, mode.Perm()|0o700)
	if !errors.Is(err, fs.ErrExist) {
		return true, err
	}
	info, err := root.Lstat(name)
	if err == nil && !info.IsDir() {
		err = errNoFolder
	}
	return false, err
}

// ask asks for a file, or takes a link. Fresh says that its folder was made by this try, and so has nothing of it.
func (r *receiver) ask(index uint32, fresh bool, offers chan<- offer) error {
	e := r.list.entries[index]
	to := r.trees[e.Path]
	f := &incoming{index: index, entry: e, to: to, steps: &r.steps, partial: r.partialOf(to, e, r.mark), left: blocksIn(e.Size)}
	if len(e.Target) > 0 {
		f.sum = sumOfLink(e.Target)
	}
	if !fresh && !f.lookHere() {
		r.done.Add(e.Size)
		return nil
	}
	if r.unnamed.Store(index, f); !fresh {
		r.resume(f)
	}
	f.lookIn(r.earlier[e.Path])
	if err := f.checkRoom(); err != nil {
		return to.blame("write", e, err)
	}
	blocks, offered := f.left, f.offered()
	r.unfinished.Add(1)
	if r.files.Store(index, f); blocks == 0 {
		r.finish(f)
	}
	for number := int64(0); number < offered && r.over.Err() == nil; number++ {
		offers <- offer{f, number}
	}
	for first := offered; first < blocks; first += blocksInWant {
		if err := r.awaitRoom(); err != nil {
			return err
		}
		r.awaited.Add(min(blocksInWant*blockSize, e.Size-first*blockSize))
		if err := r.want(&wire.CopyFrame_Want{Entry: index, Block: first, Count: min(blocksInWant, blocks-first)}, e.Size > blockSize); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) awaitRoom() error {
	for r.awaited.Load() >= windowFor(r.bytes.Load()) {
		if err := r.data[0].flush(); err != nil {
			return err
		}
		select {
		case <-r.arrived:
		case <-r.over.Done():
			return r.over.Err()
		}
	}
	return nil
}

// want lets requests for small files gather.
func (r *receiver) want(want *wire.CopyFrame_Want, atOnce bool) error {
	err := r.data[0].queue(&wire.CopyFrame{Wants: []*wire.CopyFrame_Want{want}}, nil)
	if err == nil && (atOnce || want.Entry%64 == 0) {
		err = r.data[0].flush()
	}
	return err
}

func (r *receiver) hashOffers(offers <-chan offer) {
	var source reader
	defer source.close()
	buffer := make([]byte, blockSize)
	for o := range offers {
		want, data := &wire.CopyFrame_Want{Entry: o.file.index, Block: o.number, Count: 1}, blockOf(buffer, o.file.entry.Size, o.number)
		if o.file.lend(&source, o.number, data) == nil {
			sum := hashOf(o.number, data)
			want.Hash = sum[:]
		}
		if err := r.want(want, len(data) == blockSize); err != nil {
			r.end(err)
		}
	}
}

var errBadHash = errors.New("a block did not match its hash")

func (r *receiver) readBlocks(c *conn) error {
	for buffer := make([]byte, blockSize); r.over.Err() == nil; {
		frame, err := c.receive()
		if err != nil {
			return err
		} else if frame.Block != nil {
			if err := r.takeBlock(c, frame.Block, buffer); err != nil {
				return err
			}
		}
	}
	return r.over.Err()
}

func (r *receiver) takeBlock(c *conn, block *wire.CopyFrame_Block, buffer []byte) error {
	found, _ := r.files.Load(block.Entry)
	f, _ := found.(*incoming)
	if f == nil || block.Number < 0 || block.Number >= blocksIn(f.entry.Size) || block.Same && (block.Number >= f.offered() || len(block.Hash) != len(hash{})) {
		return errGarbled
	}
	data := blockOf(buffer, f.entry.Size, block.Number)
	if !block.Same && !block.Changed {
		if err := c.fill(data); err != nil {
			return err
		}
		if sum := hashOf(block.Number, data); string(sum[:]) != string(block.Hash) {
			return broken(errBadHash)
		}
		if err := f.write(block.Number, data); errors.Is(err, fs.ErrNotExist) {
			block.Changed = true // Its partial file or its folder has been removed.
			r.lose(f, errChanged)
		} else if err != nil {
			return f.to.blame("write", f.entry, err)
		}
	}
	if block.Number >= f.offered() {
		r.awaited.Add(-int64(len(data)))
		nudge(r.arrived)
	}
	if r.done.Add(int64(len(data))); f.count(block) {
		r.finish(f)
	}
	return nil
}

// finish follows a file's last block.
func (r *receiver) finish(f *incoming) {
	r.files.Delete(f.index)
	r.finishing.Go(func() error {
		if f.dropped {
			r.conclude(f, nil)
		} else {
			r.prepare(f)
		}
		return nil
	})
}

// conclude is the last that is done for a file or a link.
func (r *receiver) conclude(f *incoming, err error) {
	if f.close(); err != nil {
		r.lose(f, err)
	}
	// The next try can use the bytes of one that could not be named.
	if err == nil || !f.sealed {
		if r.unnamed.Delete(f.index); f.begun {
			_ = f.to.root.Remove(f.partial) // It may have gone.
		}
	}
	r.finishOne()
}

// lose takes the reason why a file or a link cannot be written.
func (r *receiver) lose(f *incoming, err error) {
	if r.incomplete.Store(true); errors.Is(err, errChanged) || errors.Is(err, fs.ErrNotExist) {
		r.troubles.change(f.to, f.entry, true)
	} else {
		r.fail(f.to.blame("write", f.entry, err))
	}
}

// syncFolders puts the files' new names on the disk.
func (r *receiver) syncFolders() error {
	var group errgroup.Group
	group.SetLimit(finishers)
	for index, t := range r.trees {
		if t != nil {
			r.folders[entryName{uint32(index), "."}] = false
		}
	}
	for name := range r.folders {
		group.Go(func() error {
			t := r.trees[name.path]
			err := syncFolder(t.root, name.name)
			if isGone(err) && name.name != "." {
				return nil // Its owner has removed it since.
			}
			return t.blame("write", nil, err)
		})
	}
	return group.Wait()
}

func syncFolder(root *os.Root, name string) error {
	folder, err := root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(synced(folder), folder.Close())
}
