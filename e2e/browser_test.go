//go:build browser

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/chromedp/chromedp"
)

// A tab shows a site's page in Chromium, served by a `tutti web` of its own.
type tab struct {
	*site
	ctx    context.Context
	server *os.Process
}

// openPage fails the test if the page ever throws, or breaks its security policy. The browser gets env too.
func (s *site) openPage(env ...string) *tab {
	server := exec.Command(must(os.Executable())(s), "web", "--json", "--no-browser", "--credential", s.Folder.Credential())
	out := must(server.StdoutPipe())(s)
	check(s, server.Start())
	s.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	var printed struct{ URL string }
	check(s, json.NewDecoder(out).Decode(&printed))

	ctx, closeBrowser := chromedp.NewExecAllocator(s.ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WindowSize(1280, 1000), chromedp.Env(env...))...)
	s.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	s.Cleanup(closeTab)
	p := &tab{s, ctx, server.Process}
	p.load(printed.URL)
	return p
}

// load opens an address afresh.
func (p *tab) load(url string) {
	p.do(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
	eval[bool](p, `window.faults = [];
		for (const kind of ["error", "unhandledrejection", "securitypolicyviolation"])
			addEventListener(kind, (e) => faults.push(kind + ": " + (e.message ?? e.reason ?? e.violatedDirective)));
		true`)
	p.awaitText("#pulse .dot", "Live")
}

func (p *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.Helper()
	check(p, chromedp.Do(p.ctx, steps...))
}

func eval[T any](p *tab, script string) T {
	p.Helper()
	return must(chromedp.Run(p.ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise)))(p)
}

func (p *tab) text(selector string) string {
	p.Helper()
	if faults := eval[[]string](p, "faults"); len(faults) > 0 {
		p.Fatalf("the page reported %q", faults)
	}
	return eval[string](p, fmt.Sprintf(`[...document.querySelectorAll(%q)].map((e) => e.textContent).join("|")`, selector))
}

func (p *tab) awaitText(selector, want string) {
	p.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(p.text(selector), want); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.Fatalf("%s reads %.500q, want %q", selector, p.text(selector), want)
		}
	}
}

// search types into the search box, in place of what was there.
func (p *tab) search(keys string) {
	p.Helper()
	p.do(chromedp.Focus("#grid"), chromedp.KeyEvent("/"))
	eval[bool](p, `document.activeElement.select(), true`)
	p.do(chromedp.KeyEvent(keys))
}

// shows reports whether a stripe of the plan, given as shares of its height, has
// a pixel in one of the style sheet's colours.
func (p *tab) shows(colour string, from, to float64) bool {
	p.Helper()
	return eval[bool](p, fmt.Sprintf(`{
		const canvas = document.getElementById("timeline");
		canvas.style.color = "var(--%s)";
		const want = getComputedStyle(canvas).color.match(/\d+/g).map(Number);
		const { data } = canvas.getContext("2d").getImageData(0, canvas.height * %f, canvas.width, canvas.height * %f);
		data.some((_, i) => i %% 4 === 0 && want.every((value, channel) => Math.abs(data[i + channel] - value) <= 1));
	}`, colour, from, to-from))
}
