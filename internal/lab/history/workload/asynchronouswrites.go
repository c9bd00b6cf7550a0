package workload

// WriteFunc is pwrite(2).
type WriteFunc func(descriptor int, data []byte, offset int64) (int, error)

// ListAsynchronousWrites returns a WriteFunc for each asynchronous interface that this process may use, by name.
func ListAsynchronousWrites() map[string]WriteFunc { return ListAsynchronousTransfers(true, 0) }

// ListAsynchronousTransfers is ListAsynchronousWrites with RWF_ flags. Without isWrite, the functions are pread(2).
func ListAsynchronousTransfers(isWrite bool, flags int) map[string]WriteFunc {
	bindSubmit := func(submit func(transfer) (int, error)) WriteFunc {
		return func(descriptor int, data []byte, offset int64) (int, error) {
			return submit(transfer{file: mountFile(descriptor), buffer: data, offset: offset, isWrite: isWrite, flags: flags})
		}
	}
	transfers := map[string]WriteFunc{"io_submit": bindSubmit(transfer.submitAIO)}
	if hasIOUring() {
		transfers["io_uring"] = bindSubmit(transfer.submitIOUring)
	}
	return transfers
}
