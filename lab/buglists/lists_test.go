package main

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestTheListsOfBugsAgreeWithThePages(t *testing.T) {
	files, err := outdated(os.DirFS("../.."))
	if err != nil {
		t.Fatal(err)
	}
	for name := range files {
		t.Errorf(`%s differs from the pages in %s; run "go generate ."`, name, pagesDir)
	}
}

func checkoutWith(pages map[string]string) fstest.MapFS {
	root := fstest.MapFS{}
	for name := range lists {
		root[name] = &fstest.MapFile{Data: []byte("above\n" + begin + "old\n" + end + "below\n")}
	}
	for name, text := range pages {
		root[pagesDir+"/"+name] = &fstest.MapFile{Data: []byte(text)}
	}
	return root
}

func TestEachListHasItsBugsWithLinksFromItsOwnDirectory(t *testing.T) {
	files, err := outdated(checkoutWith(map[string]string{
		"B10-a.md": "# B10. A\n\n**Open.** Keys are\nlost. [Avoid](../../docs/x.md#y) it.\n\nKind: data. Promise: 2.\n",
		"B9-b.md":  "# B9. B\r\n\r\n**Partly open.** Late. Wait.\r\n\r\nKind: behind. Promise: 5: P42.\r\n",
		"B11-c.md": "# B11. C\n\n## How it showed\n",
		"B12-d.md": "# B12. D\n\n**A limit.** See the manual.\n",
	}))
	if err != nil {
		t.Fatal(err)
	}
	for name, wanted := range map[string][]string{
		"README.md":       {"- [B10](journal/bugs/B10-a.md) Keys are lost. [Avoid](docs/x.md#y) it.\n", "behind: 1</summary>\n\n- [B9](journal/bugs/B9-b.md) Late.\n", end + "below\n"},
		"journal/open.md": {"[Avoid](../docs/x.md#y)", "| [B9](bugs/B9-b.md) | Late. Wait. | partly open | 5: P42 |\n\n" + end},
		pagesDir + "/README.md": {"above\n" + begin,
			"| [B9](B9-b.md) | B | partly open |\n| [B10](B10-a.md) | A | open |\n| [B11](B11-c.md) | C | fixed |\n| [B12](B12-d.md) | D | a limit |\n"},
	} {
		for _, want := range wanted {
			if !strings.Contains(files[name], want) {
				t.Errorf("%s lacks %q:\n%s", name, want, files[name])
			}
		}
	}
}

func TestAPageThatCannotBeListedIsNamed(t *testing.T) {
	for why, text := range map[string]string{
		"no title":          "**Fixed.**\n",
		"another number":    "# B3. A\n",
		"an unknown status": "# B2. A\n\n**Opne.** Lost.\n\nKind: data. Promise: 2.\n",
		"no kind":           "# B2. A\n\n**Open.** Lost.\n",
		"an unknown kind":   "# B2. A\n\n**Open.** Lost.\n\nKind: grave. Promise: 2.\n",
	} {
		if _, err := outdated(checkoutWith(map[string]string{"B2-a.md": text})); err == nil || !strings.Contains(err.Error(), "B2-a.md") {
			t.Errorf("a page with %s gave %v", why, err)
		}
	}
}
