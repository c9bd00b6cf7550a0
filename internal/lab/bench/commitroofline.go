package bench

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	rooflineCommitCount = 500
	rooflineRecordSize  = 4 * kibibyte
	rooflineReplicas    = 3
)

// commitModel has only the waits of one durable change: a caller, a mount and a leader wake each other in turn, and
// the leader waits for two of three replicas, which each sync one block. Each is a thread that blocks on a pipe.
type commitModel struct {
	threads errgroup.Group
	files   []*os.File
	err     error
}

// addPipe returns blocking descriptors, which bypass the runtime's poller.
func (model *commitModel) addPipe() (reader, writer *os.File) {
	var descriptors [2]int
	if err := unix.Pipe2(descriptors[:], unix.O_CLOEXEC); err != nil {
		model.err = err
		return nil, nil
	}
	reader, writer = os.NewFile(uintptr(descriptors[0]), "pipe"), os.NewFile(uintptr(descriptors[1]), "pipe")
	model.files = append(model.files, reader, writer)
	return reader, writer
}

// startThread runs step for each commit. After a failure it closes all files, which ends the other threads.
func (model *commitModel) startThread(step func(index int) error) {
	model.threads.Go(func() (err error) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		for index := 0; index < rooflineCommitCount && err == nil; index++ {
			if err = step(index); err != nil {
				model.closeFiles()
			}
		}
		return err
	})
}

func (model *commitModel) closeFiles() {
	for _, file := range model.files {
		_ = file.Close() // Its content is not needed.
	}
}

// relayBytes reads byteCount bytes from input, which may be nil, and then writes one to each of outputs.
func relayBytes(input *os.File, byteCount int, outputs ...*os.File) (err error) {
	var buffer [rooflineReplicas]byte
	_, err = io.ReadFull(input, buffer[:byteCount])
	for index := 0; index < len(outputs) && err == nil; index++ {
		_, err = outputs[index].Write(buffer[:1])
	}
	return err
}

// measureCommitRoofline returns the mean duration of a commit of commitModel, whose logs are in directory.
func measureCommitRoofline(directory string) (time.Duration, error) {
	var model commitModel
	defer model.closeFiles()
	callerInput, toCaller := model.addPipe()
	mountInput, toMount := model.addPipe()
	leaderInput, toLeader := model.addPipe()
	acknowledgements, toAcknowledgements := model.addPipe()
	var logs, replicaInputs, toReplicas [rooflineReplicas]*os.File
	for index := range logs {
		replicaInputs[index], toReplicas[index] = model.addPipe()
		log, err := os.Create(filepath.Join(directory, fmt.Sprint("log", index)))
		if err == nil {
			logs[index], model.files = log, append(model.files, log)
			_, err = log.Write(make([]byte, rooflineCommitCount*rooflineRecordSize))
		}
		if err = errors.Join(model.err, err, log.Sync()); err != nil {
			return 0, err
		}
	}
	start, record := time.Now(), make([]byte, rooflineRecordSize)
	for replica, log := range logs {
		model.startThread(func(index int) error {
			err := relayBytes(replicaInputs[replica], 1)
			_, writeErr := log.WriteAt(record, int64(index)*rooflineRecordSize)
			return errors.Join(err, writeErr, unix.Fdatasync(int(log.Fd())), relayBytes(nil, 0, toAcknowledgements))
		})
	}
	model.startThread(func(int) error {
		return errors.Join(relayBytes(leaderInput, 1, toReplicas[:]...), relayBytes(acknowledgements, 2, toMount), relayBytes(acknowledgements, 1))
	})
	model.startThread(func(int) error {
		return errors.Join(relayBytes(mountInput, 1, toLeader), relayBytes(mountInput, 1, toCaller))
	})
	model.startThread(func(int) error { return errors.Join(relayBytes(nil, 0, toMount), relayBytes(callerInput, 1)) })
	err := model.threads.Wait()
	return time.Since(start) / rooflineCommitCount, err
}
