package mountsim

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence/kernelmodel"
)

// content is one version of the file.
type content struct {
	blocks          []kernelmodel.Block
	mode, linkCount uint32
}

func (file *content) getSize() uint64 { return uint64(len(file.blocks)) * kernelmodel.BlockSize }

func (file *content) resize(size uint64) {
	count := int(size / kernelmodel.BlockSize)
	file.blocks = append(file.blocks[:min(count, len(file.blocks))], make([]kernelmodel.Block, max(count-len(file.blocks), 0))...)
}

// getBlock returns zeros past the end, as a mapping does within the last page.
func (file *content) getBlock(offset uint64) kernelmodel.Block {
	if offset >= file.getSize() {
		return 0
	}
	return file.blocks[offset/kernelmodel.BlockSize]
}

// history has each version that the file has had. A store into a mapping makes one at once. The scheduler's mutex guards it.
type history struct {
	versions []content
	// confirmedIndex is that of the latest version that a call or another mount has returned. A later one is the effect of a call
	// of this mount that is still in progress, so other calls may miss it.
	confirmedIndex int
	report         func(kind violationKind, format string, arguments ...any)
}

func (history *history) getCurrent() *content { return &history.versions[len(history.versions)-1] }

func (history *history) recordChange(change func(*content)) {
	next := *history.getCurrent()
	next.blocks = slices.Clone(next.blocks)
	change(&next)
	history.versions = append(history.versions, next)
}

func (history *history) confirmAll() { history.confirmedIndex = len(history.versions) - 1 }

// recordStore is a change that is confirmed at once, and that confirms no call in progress.
func (history *history) recordStore(offset uint64, block kernelmodel.Block) {
	unconfirmed := history.versions[history.confirmedIndex:]
	history.confirmedIndex = len(history.versions)
	for _, version := range unconfirmed {
		if offset < version.getSize() { // Otherwise the store has seen a later version.
			version.blocks = slices.Clone(version.blocks)
			version.blocks[offset/kernelmodel.BlockSize] = block
			history.versions = append(history.versions, version)
		}
	}
}

// beginCall precedes a system call. The result reports whether a version that this call may return matches, and confirms the earliest.
func (history *history) beginCall() (hasMatch func(matches func(content) bool) bool) {
	firstIndex := history.confirmedIndex
	return func(matches func(content) bool) bool {
		index := slices.IndexFunc(history.versions[firstIndex:], matches)
		history.confirmedIndex = max(history.confirmedIndex, firstIndex+index)
		return index >= 0
	}
}

// checkSavedContent follows the release of the write lease, after which no page is dirty.
func (history *history) checkSavedContent(saved content) {
	if expected := history.getCurrent().blocks; !slices.Equal(saved.blocks, expected) {
		history.report(lostData, "the saved blocks are %v, expected %v", saved.blocks, expected)
		history.recordChange(func(file *content) { file.blocks = slices.Clone(saved.blocks) })
		history.confirmAll()
	}
}
