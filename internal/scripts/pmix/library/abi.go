package library

import (
	"fmt"
	"runtime"
	"unsafe"

	"github.com/ebitengine/purego"
)

// What follows is the PMIx standard's binary interface, on 64-bit little-endian machines.

// A status is a pmix_status_t. A callback returns it in a whole register.
type status = int32

const (
	success status = 0
	// done says that a call has succeeded, and that no callback will follow.
	done         status = -157
	notSupported status = -47
)

// everyRank is the wildcard.
const everyRank = 1<<32 - 2

// A proc is a pmix_proc_t.
type proc struct {
	namespace [256]byte
	rank      uint32
}

func newProc(namespace string, rank int32) *proc {
	p := &proc{rank: uint32(rank)}
	copy(p.namespace[:], namespace)
	return p
}

// An info is a pmix_info_t: a key and a typed value.
type info struct {
	key   [512]byte
	_     uint64 // its flags
	kind  uint64
	value [3]uintptr
}

// A list is a pmix_data_array_t.
type list struct {
	kind, size uint64
	first      *info
}

// A rankValue is typed as a rank.
type rankValue int32

// infos makes lists of info, and keeps what they point at in place until Unpin.
type infos struct{ runtime.Pinner }

// of takes keys and values by turns.
func (b *infos) of(pairs ...any) (made []info) {
	const boolKind, stringKind, uint16Kind, uint32Kind, infoKind, listKind, rankKind = 1, 3, 13, 14, 24, 39, 40
	for ; len(pairs) > 0; pairs = pairs[2:] {
		var i info
		copy(i.key[:], pairs[0].(string))
		switch value := pairs[1].(type) {
		case bool:
			i.kind = boolKind
			if value {
				i.value[0] = 1
			}
		case uint16:
			i.kind, i.value[0] = uint16Kind, uintptr(value)
		case int:
			i.kind, i.value[0] = uint32Kind, uintptr(value)
		case rankValue:
			i.kind, i.value[0] = rankKind, uintptr(value)
		case string:
			i.kind, i.value[0] = stringKind, b.pin(unsafe.Pointer(&append([]byte(value), 0)[0]))
		case []info:
			b.Pin(&value[0])
			i.kind, i.value[0] = listKind, b.pin(unsafe.Pointer(&list{infoKind, uint64(len(value)), &value[0]}))
		default:
			panic(fmt.Sprintf("PMIx has no %T", value))
		}
		made = append(made, i)
	}
	return made
}

func (b *infos) pin(p unsafe.Pointer) uintptr {
	b.Pin(p)
	return uintptr(p)
}

// A module is a pmix_server_module_t: the functions that libpmix calls. It refuses what has none.
type module struct {
	connected, finalized, abort, barrier, fetch uintptr
	// The rest has room for what later versions add. Job control must stay empty: with it, libpmix
	// removes the shared memory of all a node's ranks as soon as the first has finalized.
	_ [79]uintptr
}

// calls are the functions of libpmix. Without a callback, those that register wait until they have.
type calls struct {
	init              func(m *module, options []info, n uint64) status
	nodeMap, rankMap  func(list string, made **byte) status
	registerNamespace func(name string, local int32, about []info, n uint64, callback, data uintptr) status
	registerClient    func(p *proc, uid, gid uint32, object, callback, data uintptr) status
	fetch             func(p *proc, callback, data uintptr) status
	describe          func(status) string
}

func load(library string) (*calls, error) {
	// Its own plug-ins look for its symbols.
	handle, err := purego.Dlopen(library, purego.RTLD_NOW|purego.RTLD_GLOBAL)
	if err != nil {
		return nil, err
	}
	c := &calls{}
	for name, function := range map[string]any{
		"PMIx_server_init": &c.init, "PMIx_generate_regex": &c.nodeMap, "PMIx_generate_ppn": &c.rankMap,
		"PMIx_server_register_nspace": &c.registerNamespace, "PMIx_server_register_client": &c.registerClient,
		"PMIx_server_dmodex_request": &c.fetch, "PMIx_Error_string": &c.describe,
	} {
		address, err := purego.Dlsym(handle, name)
		if err != nil {
			return nil, err
		}
		purego.RegisterFunc(function, address)
	}
	return c, nil
}

func (c *calls) check(what string, s status) error {
	if s != success && s != done {
		return fmt.Errorf("libpmix could not %s: %s", what, c.describe(s))
	}
	return nil
}
