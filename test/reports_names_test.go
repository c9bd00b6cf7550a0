package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// checkExists reports whether stat through mountID finds the path. Only mountB may be refused.
func (r *scenarioRun) checkExists(mountID string, elements ...string) (exists bool, err error) {
	call := func() error { return statPath(r.getPath(mountID, elements...)) }
	if mountID == mountB {
		err = r.callAtB(call)
	} else {
		err = call()
	}
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (r *scenarioRun) expectExistence(expected bool, mountID string, elements ...string) error {
	exists, err := r.checkExists(mountID, elements...)
	if err == nil && exists != expected {
		return fmt.Errorf("%s: got exists=%t, expected %t", r.getPath(mountID, elements...), exists, expected)
	}
	return err
}

// https://github.com/juicedata/juicefs/issues/6345
func checkRecreatedFileIsVisible(r *scenarioRun) error {
	if err := errors.Join(r.writeAtA("f", []byte("first")), r.checkContentAtB("f", []byte("first"))); err != nil {
		return err
	}
	r.startFault()
	return r.repeatRounds(20, func(round int) error {
		content := generateContent(uint64(round), 100+round%3*50_000)
		return runInOrder(
			func() error { return os.Remove(r.getPath(mountA, "f")) },
			func() error { return r.writeAtA("f", content) },
			func() error { return r.checkContentAtB("f", content) })
	})
}

// https://github.com/hanwen/go-fuse/issues/334
//
// The unlink begins at a different offset from the first lookup in each round, so that it overtakes
// the lookup's reply at each point of its way to the kernel.
func checkLookupDoesNotRestoreName(r *scenarioRun) error {
	return r.repeatRounds(200, func(round int) error {
		name, offset := fmt.Sprint("f", round), time.Duration(round%40-20)*250*time.Microsecond
		if err := r.writeAtA(name, nil); err != nil {
			return err
		}
		r.startFault()
		err := runConcurrently(
			func() error { time.Sleep(-offset); _, err := r.checkExists(mountB, name); return err },
			func() error { time.Sleep(offset); return os.Remove(r.getPath(mountA, name)) })
		return errors.Join(err, r.expectExistence(false, mountB, name))
	})
}

// https://github.com/ceph/ceph/pull/40787
func checkRenameHasOneName(r *scenarioRun) error {
	if err := errors.Join(os.Mkdir(r.getPath(mountA, "x"), 0o755), os.Mkdir(r.getPath(mountA, "y"), 0o755)); err != nil {
		return err
	}
	return r.repeatRounds(30, func(round int) error {
		name := fmt.Sprint("f", round)
		if err := errors.Join(r.writeAtA("x/"+name, nil), r.expectExistence(true, mountB, "x", name)); err != nil {
			return err
		}
		var observers []func(context.Context) error
		for _, mountID := range []string{mountA, mountB} {
			observers = append(observers, func(context.Context) error {
				if hasNewName, err := r.checkExists(mountID, "y", name); !hasNewName {
					return err
				}
				return r.expectExistence(false, mountID, "x", name)
			}, func(context.Context) error {
				if hasOldName, err := r.checkExists(mountID, "x", name); hasOldName || err != nil {
					return err
				}
				return r.expectExistence(true, mountID, "y", name)
			})
		}
		return runDuring(func() error {
			r.startFault()
			defer time.Sleep(10 * time.Millisecond)
			return os.Rename(r.getPath(mountA, "x", name), r.getPath(mountA, "y", name))
		}, observers...)
	})
}

// https://github.com/juicedata/juicefs/issues/4800
func checkCrossedMoves(r *scenarioRun) error {
	return r.repeatRounds(20, func(round int) error {
		getPath := func(mountID, path string) string { return r.getPath(mountID, fmt.Sprint(round), path) }
		for _, path := range []string{"p/q", "r/s"} {
			if err := errors.Join(os.MkdirAll(getPath(mountA, path), 0o755), statPath(getPath(mountB, path))); err != nil {
				return err
			}
		}
		r.startFault()
		var errAtA, errAtB error
		_ = runConcurrently(func() error {
			time.Sleep(time.Duration(round%10) * time.Millisecond)
			errAtA = syscall.Rename(getPath(mountA, "p"), getPath(mountA, "r/s/p"))
			return nil
		}, func() error {
			errAtB = r.callAtB(func() error { return syscall.Rename(getPath(mountB, "r"), getPath(mountB, "p/q/r")) })
			return nil
		})
		deepestPath, loserErr := "r/s/p/q", errAtB
		if errAtA != nil {
			deepestPath, loserErr = "p/q/r/s", errAtA
		}
		if (errAtA == nil) == (errAtB == nil) || !errors.Is(loserErr, syscall.ENOENT) && !errors.Is(loserErr, syscall.EINVAL) {
			return fmt.Errorf("the renames return %w and %w, expected one success and one ENOENT or EINVAL", errAtA, errAtB)
		}
		return errors.Join(statPath(getPath(mountA, deepestPath)), statPath(getPath(mountB, deepestPath)))
	})
}

// https://github.com/cubefs/cubefs/issues/2272
//
// The request of mountB reaches the owner, but nothing reaches its site until the connections have
// been replaced, and meanwhile the directory is told to move.
func checkRenameIsAppliedOnce(r *scenarioRun) error {
	const replyDelay = 2 * time.Second
	content, otherSites := generateContent(11, 100_000), []string{"vancouver", "london", "montreal"}
	if err := errors.Join(r.writeAtA("f", []byte("old")), r.writeAtA("tmp", content), r.checkContentAtB("tmp", content)); err != nil {
		return err
	}
	r.startFault()
	<-r.healed
	err := errors.Join(r.checkContentAtB("f", []byte("old")), r.checkContentAtB("tmp", content),
		r.changeLinks("tokyo", otherSites, sim.LinkChange{IsDown: new(true), IsOneWay: true}))
	if err != nil {
		return err
	}
	err = runConcurrently(
		func() error {
			return os.NewSyscallError("rename", syscall.Rename(r.getPath(mountB, "tmp"), r.getPath(mountB, "f")))
		},
		func() error {
			time.Sleep(replyDelay / 10)
			_, err := harness.Program.RunCommand(r.ctx, "move", r.getPath(mountA), "--to", "london")
			return err
		},
		func() error { time.Sleep(replyDelay); return r.cluster.HealNetwork() })
	r.durableFiles.Store(r.getPath(mountA, "f"), content)
	return errors.Join(err, r.checkContentAtB("f", content), harness.CheckContent(r.getPath(mountA, "f"), content), r.expectExistence(false, mountA, "tmp"))
}
