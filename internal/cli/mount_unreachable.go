package cli

import "fmt"

// unreachablePolicy is the value of --on-unreachable. It is true for "wait".
type unreachablePolicy bool

func (policy *unreachablePolicy) String() string {
	if *policy {
		return "wait"
	}
	return "refuse"
}

func (policy *unreachablePolicy) Set(value string) error {
	if value != "refuse" && value != "wait" {
		return fmt.Errorf(`expected "refuse" or "wait", got %q`, value)
	}
	*policy = value == "wait"
	return nil
}

func (*unreachablePolicy) Type() string { return "refuse|wait" }
