package writeback

import (
	"bytes"
	"context"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
)

const modelPageCount = 3

// mappingModel is a file whose pages are filled, stored into and written back in any order with the steps of several writes.
type mappingModel struct {
	file *testFile
	// pages has nil for each page that the kernel lacks.
	pages     [modelPageCount][]byte
	writes    []*Write
	lastValue byte
	expected  []byte
	// isOutdated marks the bytes whose write their page lacks. That write has not returned, so it can follow a store into them.
	isOutdated []bool
}

// drawOffset selects a byte near a page boundary, so that stores and writes collide and cross pages.
func (model *mappingModel) drawOffset(t *rapid.T, label string) int {
	offset := rapid.IntRange(0, modelPageCount).Draw(t, label+"Boundary")*pageSize + rapid.IntRange(-3, 3).Draw(t, label+"Distance")
	return min(max(offset, 0), len(model.expected)-1)
}

// drawWrite returns the next write, and enters it into expected.
func (model *mappingModel) drawWrite(t *rapid.T) (data []byte, offset int) {
	first, second := model.drawOffset(t, "first"), model.drawOffset(t, "second")
	offset = min(first, second)
	model.lastValue++
	data = bytes.Repeat([]byte{model.lastValue}, max(first, second)-offset+1)
	copy(model.expected[offset:], data)
	return data, offset
}

func (model *mappingModel) fillPage(t *rapid.T, index int) {
	page, start := make([]byte, pageSize), index*pageSize
	length, _, _ := model.file.WrapRead(fileID, model.file)(context.Background(), page, uint64(start))
	if !bytes.Equal(page[:length], model.expected[start:min(start+pageSize, len(model.expected))]) {
		t.Fatalf("page %d was filled with other bytes than expected", index)
	}
	model.pages[index] = page[:length]
	clear(model.isOutdated[start : start+length])
}

func (model *mappingModel) writeBackPage(index int) {
	if model.pages[index] != nil {
		model.file.QueuePages(fileID, model.file, filebuffer.Patch{Offset: uint64(index * pageSize), Data: model.pages[index]})()
	}
}

func (model *mappingModel) dropPages(firstIndex, lastIndex int) {
	for index := firstIndex; index <= lastIndex; index++ {
		model.writeBackPage(index)
		model.pages[index] = nil
	}
}

// applyStores grants the write lease until the queue is empty.
func (model *mappingModel) applyStores(t *rapid.T) {
	result := make(chan error)
	go func() { result <- model.file.WaitForStores(fileID) }()
	for {
		select {
		case model.file.leaseGranted <- struct{}{}:
		case err := <-result:
			if err != nil || model.file.loss != nil {
				t.Fatalf("got the error %v and the loss %v, expected neither", err, model.file.loss)
			}
			return
		}
	}
}

// recallLease does what precedes any access by another mount, which must then find every store and write.
func (model *mappingModel) recallLease(t *rapid.T) {
	model.dropPages(0, modelPageCount-1)
	model.applyStores(t)
	for offset, expected := range model.expected {
		if model.file.content[offset] != expected {
			t.Fatalf("byte %d is %d, expected %d", offset, model.file.content[offset], expected)
		}
	}
}

func (model *mappingModel) refillPages(t *rapid.T) {
	model.dropPages(0, modelPageCount-1)
	for index := 0; index*pageSize < len(model.expected); index++ {
		model.fillPage(t, index)
	}
}

func (model *mappingModel) storeByte(t *rapid.T) {
	offset := model.drawOffset(t, "store")
	if model.pages[offset/pageSize] == nil {
		model.fillPage(t, offset/pageSize)
	}
	model.lastValue++
	model.pages[offset/pageSize][offset%pageSize] = model.lastValue
	if !model.isOutdated[offset] {
		model.expected[offset] = model.lastValue
	}
}

func (model *mappingModel) beginWrite(t *rapid.T) {
	data, offset := model.drawWrite(t)
	model.writes = append(model.writes, model.file.applyWrite(data, offset))
	for index := range data {
		model.isOutdated[offset+index] = true
	}
}

func (model *mappingModel) finishWrite(t *rapid.T) {
	if len(model.writes) == 0 {
		t.Skip("no write is in progress")
	}
	write := model.writes[0]
	model.dropPages(int(write.written.Start/pageSize), int((write.written.End-1)/pageSize))
	write.Finish()
	model.writes = model.writes[1:]
}

func (model *mappingModel) writeAtOtherMount(t *rapid.T) {
	model.recallLease(t)
	data, offset := model.drawWrite(t)
	copy(model.file.content[offset:], data)
}

func TestWriteBackRevertsNoWriteAndLosesNoStore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(1, modelPageCount).Draw(t, "pageCount")*pageSize - rapid.SampledFrom([]int{0, 2, pageSize - 4}).Draw(t, "missingBytes")
		model := &mappingModel{file: newTestFile(DefaultMaxQueuedBytes, make([]byte, size)), expected: make([]byte, size), isOutdated: make([]bool, size)}
		model.file.hasNotification.Store(true)
		model.file.leaseGranted = make(chan struct{})
		pageIndexes := rapid.IntRange(0, modelPageCount-1)
		t.Repeat(map[string]func(*rapid.T){
			"store":             model.storeByte,
			"beginWrite":        model.beginWrite,
			"finishWrite":       model.finishWrite,
			"writeAtOtherMount": model.writeAtOtherMount,
			"refill":            model.refillPages,
			"applyStores":       model.applyStores,
			"writeBack":         func(t *rapid.T) { model.writeBackPage(pageIndexes.Draw(t, "index")) },
			"drop": func(t *rapid.T) {
				index := pageIndexes.Draw(t, "index")
				model.dropPages(index, index)
			},
		})
		model.recallLease(t)
	})
}
