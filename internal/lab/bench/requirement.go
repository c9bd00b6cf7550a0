package bench

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
)

// Requirement is the verdict on one condition of a failure scenario.
type Requirement struct {
	Name string `json:"name"`
	// IsPromise is false for a target, which depends on the machine's speed or the scenario's size.
	IsPromise bool   `json:"promise"`
	IsMet     bool   `json:"met"`
	Measured  string `json:"measured"`
}

// Verdicts is the part that the reports of all failure scenarios share.
type Verdicts struct {
	Scenario     string        `json:"scenario"`
	Requirements []Requirement `json:"requirements"`
}

func (v *Verdicts) addPromise(name string, isMet bool, format string, arguments ...any) {
	v.Requirements = append(v.Requirements, Requirement{name, true, isMet, fmt.Sprintf(format, arguments...)})
}

func (v *Verdicts) addTarget(name string, isMet bool, format string, arguments ...any) {
	v.Requirements = append(v.Requirements, Requirement{name, false, isMet, fmt.Sprintf(format, arguments...)})
}

// GetError returns the broken promises. A missed target is no error.
func (v *Verdicts) GetError() (err error) {
	for _, requirement := range v.Requirements {
		if requirement.IsPromise && !requirement.IsMet {
			err = errors.Join(err, fmt.Errorf("broken promise %q: %s", requirement.Name, requirement.Measured))
		}
	}
	return err
}

// PrintTable writes the requirements as text.
func (v *Verdicts) PrintTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RESULT\tREQUIREMENT\tMEASURED")
	for _, requirement := range v.Requirements {
		result := "met"
		if !requirement.IsMet && requirement.IsPromise {
			result = "BROKEN"
		} else if !requirement.IsMet {
			result = "MISSED"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", result, requirement.Name, requirement.Measured)
	}
	return table.Flush()
}
