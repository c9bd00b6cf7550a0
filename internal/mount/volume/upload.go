package volume

import (
	"sync"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

// maxFileDirtyBytes is the depth of one file's upload pipeline.
const maxFileDirtyBytes = 6 * fragment.MaxExtentLength

// uploadState follows the sealed extents of a fileWriter.
type uploadState struct {
	runningCount int
	// failed are resident and not being uploaded. err is the latest of their errors.
	failed []filebuffer.Upload
	err    error
	// chargedBytes is this file's part of Volume.dirtyBytes.
	chargedBytes int
	// changed is signalled when an upload ends.
	changed *sync.Cond
}

func (volume *Volume) newExtent() *pb.Extent {
	return &pb.Extent{Mount: volume.session.GetMountID(), Sequence: volume.lastExtentSequence.Add(1), Site: volume.GetSite()}
}

// getStoredID returns the ID under which the nodes accept data for claim.
func (volume *Volume) getStoredID(claim *pb.ExtentClaim, data []byte) block.ID {
	if volume.HasRootSquash() {
		return block.ComputeBoundID(claim, data)
	}
	return block.GetID(claim.Extent)
}

func (writer *fileWriter) updateDirtyBytesLocked() {
	residentBytes := writer.buffer.GetResidentBytes()
	writer.volume.dirtyBytes.Add(int64(residentBytes - writer.uploads.chargedBytes))
	writer.uploads.chargedBytes = residentBytes
}

func (writer *fileWriter) writeLocked(data []byte, offset uint64, timeNs int64) {
	writer.startUploadsLocked(writer.buffer.Write(data, offset, timeNs, writer.volume.newExtent))
	writer.updateDirtyBytesLocked()
}

func (writer *fileWriter) startUploadsLocked(uploads []filebuffer.Upload) {
	for _, upload := range uploads {
		writer.uploads.runningCount++
		go writer.runUpload(writer.buffer, upload, writer.Fence)
	}
}

func (writer *fileWriter) runUpload(buffer *filebuffer.Buffer, upload filebuffer.Upload, fence uint64) {
	volume, file := writer.volume, writer.state.id
	claim := &pb.ExtentClaim{Extent: upload.Extent, File: file, Fence: fence}
	if id := volume.getStoredID(claim, upload.Data); id != block.GetID(claim.Extent) {
		writer.mutex.Lock()
		upload.Extent.Mount, upload.Extent.Sequence = id.Mount, id.Sequence // The buffer knows a resident extent only by its address.
		writer.mutex.Unlock()
	}
	waitForTransfers, err := volume.config.Connection.GetExtentClient().Put(volume.background, claim, upload.Data)
	writer.finishUpload(buffer, upload, volume.convertExtentError(volume.background, file, err))
	if err == nil {
		waitForTransfers()
		transport.PutBuffer(upload.Data)
	}
}

func (writer *fileWriter) finishUpload(buffer *filebuffer.Buffer, upload filebuffer.Upload, err error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if err == nil {
		buffer.MarkStored(upload.Extent)
		writer.updateDirtyBytesLocked()
	} else if buffer == writer.buffer {
		writer.uploads.failed, writer.uploads.err = append(writer.uploads.failed, upload), err
	}
	writer.uploads.runningCount--
	writer.uploads.changed.Broadcast()
}

// uploadWhileLocked stores resident bytes while isNeeded returns true, which it must not do when
// none are resident. It repeats each failed upload once. It seals the open extent only when no
// upload is running, so that a stream keeps full extents.
func (writer *fileWriter) uploadWhileLocked(isNeeded func() bool) error {
	uploads := &writer.uploads
	if isNeeded() {
		writer.startUploadsLocked(uploads.failed)
		uploads.failed, uploads.err = nil, nil
	}
	for isNeeded() {
		if uploads.runningCount == 0 {
			if uploads.err != nil {
				return uploads.err
			}
			writer.startUploadsLocked(writer.buffer.Seal())
		}
		uploads.changed.Wait()
	}
	return nil
}

// waitForSpace is the backpressure on writes. It waits only for this file's own uploads, so files
// that are idle with dirty bytes cannot block it.
func (writer *fileWriter) waitForSpace() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.uploadWhileLocked(func() bool {
		residentBytes := writer.buffer.GetResidentBytes()
		return residentBytes >= maxFileDirtyBytes ||
			residentBytes > fragment.MaxInlineLength && writer.volume.dirtyBytes.Load() >= int64(writer.volume.config.DirtyBytes)
	})
}

// uploadAll makes every extent of the buffer durable, and returns the change that commits them.
func (writer *fileWriter) uploadAll(base *pb.Inode) (*pb.ContentChange, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.startUploadsLocked(writer.buffer.Seal())
	if err := writer.uploadWhileLocked(func() bool { return writer.buffer.GetResidentBytes() > 0 }); err != nil {
		return nil, err
	}
	return writer.buffer.BuildChange(base), nil
}
