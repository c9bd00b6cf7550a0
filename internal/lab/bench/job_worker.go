package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

const (
	// maxLoadOutputLength bounds the output of the load command in an event.
	maxLoadOutputLength = 2000
)

// jobWorkerConfig is the first input of a worker. The jobTask of each vanished machine that it takes over follows.
type jobWorkerConfig struct {
	Options   JobOptions
	Machine   int
	MountPath string
}

// jobWorker is the renderer of one machine.
type jobWorker struct {
	jobWorkerConfig
	mutex  sync.Mutex
	output *json.Encoder
}

func (o *JobOptions) getFrame(task, frame int) shotbench.File {
	return shotbench.NewFile(o.Scene.Seed, path.Join(o.OutputDirectory, fmt.Sprintf("beauty.%d.%d.exr", task, frame)), o.FrameBytes)
}

func (o *JobOptions) getLogPath(root string, task int) string {
	return filepath.Join(root, o.OutputDirectory, fmt.Sprintf("task.%d.log", task))
}

// formatLogLine returns the line that confirms the event's frame. No other event has the same line.
func (e *jobEvent) formatLogLine() string {
	return fmt.Sprintf("machine %d has rendered frame %d.%d\n", e.Machine, e.Task, e.Frame)
}

// RunJobWorker is a process of RunJob. It returns at the end of input, once its tasks are finished.
func RunJobWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	worker, decoder := &jobWorker{output: json.NewEncoder(output)}, json.NewDecoder(input)
	if err := decoder.Decode(&worker.jobWorkerConfig); err != nil {
		return fmt.Errorf("read the worker's configuration: %w", err)
	}
	_ = worker.measureStep(jobEvent{Kind: eventLoad}, func(event *jobEvent) error { return worker.loadScene(ctx, event) }) // The event has the error.
	var threads sync.WaitGroup
	threads.Go(func() { worker.runTask(ctx, eventFrames, jobTask{Machine: worker.Machine}) })
	for {
		var task jobTask
		err := decoder.Decode(&task)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		threads.Go(func() { worker.runTask(ctx, eventTakeover, task) })
	}
	threads.Wait()
	return worker.output.Encode(jobEvent{Kind: eventEnd})
}

// measureStep reports the times and the error of step, and returns that error.
func (w *jobWorker) measureStep(event jobEvent, step func(*jobEvent) error) error {
	event.Machine, event.Start = w.Machine, w.Options.getSeconds(time.Now())
	err := step(&event)
	event.End = w.Options.getSeconds(time.Now())
	if err != nil {
		event.Error, event.IsRefused = err.Error(), errors.Is(err, syscall.EHOSTUNREACH)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.output.Encode(event) // Without a reader, SIGPIPE ends the process.
	return err
}

func (w *jobWorker) loadScene(ctx context.Context, event *jobEvent) error {
	if w.Options.LoadCommand != "" {
		return w.runLoadCommand(ctx, event)
	}
	var files []shotbench.File
	for _, built := range w.Options.Scene.buildTrees() {
		files = append(files, built.listFiles()...)
	}
	var firstErr error
	event.Reads = newLatencyRecord()
	_, err := runThreads(ctx, launchThreadCount, files, func(file shotbench.File, buffer []byte) (int64, error) {
		start := time.Now()
		_, err := file.Verify(filepath.Join(w.MountPath, w.Options.Scene.Directory), buffer)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		event.Reads.addSample(loadSample{start, time.Since(start), err})
		if firstErr == nil {
			firstErr = err
		}
		return 0, nil
	})
	return errors.Join(firstErr, err)
}

func (w *jobWorker) runLoadCommand(ctx context.Context, event *jobEvent) error {
	command := exec.CommandContext(ctx, "sh", "-c", w.Options.LoadCommand, "sh", w.MountPath)
	output, err := command.CombinedOutput()
	event.Output = string(output[max(0, len(output)-maxLoadOutputLength):])
	if command.ProcessState != nil {
		event.CPUSeconds = roundValue((command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds())
	}
	if err == nil && !strings.Contains(string(output), w.Options.ExpectedOutput) {
		return fmt.Errorf("the output of the load command lacks %q", w.Options.ExpectedOutput)
	}
	return err
}

// runTask keeps the task's log open, with an unsaved line while it renders. The events of its steps have their errors.
func (w *jobWorker) runTask(ctx context.Context, kind string, task jobTask) {
	_ = w.measureStep(jobEvent{Kind: kind, Task: task.Machine, Frame: task.FirstFrame}, func(*jobEvent) error {
		var log *os.File
		for frame := task.FirstFrame; frame < w.Options.FrameCount; frame++ {
			runStep := func(kind string, step func(*jobEvent) error) error {
				return w.measureStep(jobEvent{Kind: kind, Task: task.Machine, Frame: frame}, step)
			}
			if log == nil {
				_ = runStep(eventLogOpen, func(*jobEvent) (err error) {
					log, err = openLog(w.Options.getLogPath(w.MountPath, task.Machine))
					return err
				})
			}
			_, beginErr := fmt.Fprintf(log, "machine %d begins frame %d\n", w.Machine, frame)
			sleepUntil(ctx, time.Now().Add(w.Options.RenderTime))
			w.saveFrame(w.Options.getFrame(task.Machine, frame), runStep)
			if log != nil {
				_ = runStep(eventLogSync, func(event *jobEvent) error {
					_, err := log.WriteString(event.formatLogLine())
					return errors.Join(beginErr, err, log.Sync())
				})
			}
			if w.Options.HasSharedLog {
				_ = runStep(eventSharedLog, w.appendToSharedLog)
			}
		}
		if log == nil {
			return nil
		}
		return log.Close()
	})
}

func openLog(logPath string) (*os.File, error) {
	return os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

func (w *jobWorker) appendToSharedLog(event *jobEvent) error {
	log, err := openLog(filepath.Join(w.MountPath, w.Options.OutputDirectory, sharedLogName))
	if err != nil {
		return err
	}
	_, err = log.WriteString(event.formatLogLine())
	return errors.Join(err, log.Close())
}

// saveFrame writes a temporary file and renames it. A machine that takes over a frame reuses that file's name.
func (w *jobWorker) saveFrame(frame shotbench.File, runStep func(kind string, step func(*jobEvent) error) error) {
	content, framePath := frame.BuildContent(), frame.GetPath(w.MountPath)
	_ = runStep(eventFrame, func(*jobEvent) error {
		var file *os.File
		err := runStep(eventCreate, func(*jobEvent) (err error) {
			file, err = os.OpenFile(framePath+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
			return err
		})
		if err != nil {
			return err
		}
		writeErr := runStep(eventWrite, func(*jobEvent) error {
			_, err := file.Write(content)
			return err
		})
		if err := errors.Join(writeErr, runStep(eventClose, func(*jobEvent) error { return file.Close() })); err != nil {
			return err
		}
		return runStep(eventRename, func(*jobEvent) error { return syscall.Rename(framePath+".tmp", framePath) })
	})
}
