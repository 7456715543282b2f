package stages_test

import "testing"

func TestASmallArchiveWithNoPeerReadsItsBlocksBeforeItGivesUpItsState(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.spoilBlock(tip.at(5))
	n.firstBlock = 40
	n.removeAll(".history")
	n.mustBoot()
	n.serve()
	if n.state.Head() != tip.ref() {
		t.Fatalf("the state is at %s", n.state.Head())
	}
	n.certify(tip)
	n.wantHead(tip)
}
