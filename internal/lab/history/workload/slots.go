package workload

import (
	"encoding/binary"
	"fmt"
	"os"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	slotSize = 8
	// slotCount is also the lowest number of a client that has no slot, and only reads.
	slotCount = blocksPerPage * history.BlockSize / slotSize
)

// useSlots writes the client's slot or reads all slots. A store into a mapping often stays unsaved
// for several steps, while other mounts write other slots of the same page.
func (c *client) useSlots(o *object) {
	if c.number >= slotCount || !c.drawChance(40) {
		method := c.drawReadMethod()
		if method.UsesPageCache() && !method.IsMapping() {
			method = history.MethodPlain // These calls do not copy a slot with one instruction.
		}
		c.readSlots(o, method)
		return
	}
	write := &history.Operation{Kind: history.KindWrite, Method: c.drawWriteMethod()}
	if c.options.Profile == ProfileMappings {
		write.Method = history.MethodSharedMapping
	}
	c.useHandle(o, os.O_RDWR, write, func(file File) error {
		return file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(write.ID)), int64(c.number)*slotSize)
	})
}

func (c *client) readSlots(o *object, method history.Method) {
	read := &history.Operation{Kind: history.KindRead, Method: method}
	c.useHandle(o, os.O_RDONLY, read, func(file File) error {
		return useBuffer(blocksPerPage, func(page []byte) error {
			length, err := file.ReadAt(page, 0)
			if err == nil && length != len(page) {
				err = fmt.Errorf("read %d of %d bytes", length, len(page))
			}
			if err == nil {
				read.Slots = decodeSlots(page)
			}
			return err
		})
	})
}

func decodeSlots(page []byte) (values []history.ID) {
	for index := range uint32(slotCount) {
		switch value := history.ID(binary.NativeEndian.Uint64(page[index*slotSize:])); {
		case value == 0:
		case value.GetClient() == index:
			values = append(values, value)
		default:
			values = append(values, history.StampCorrupt)
		}
	}
	return values
}
