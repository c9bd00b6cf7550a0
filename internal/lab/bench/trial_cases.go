package bench

// The interfaces through which a case runs. They are the first element of its full name.
const (
	mountInterface  = "mount"
	clientInterface = "client"
)

// regressionCase is a short workload. A client case runs in the program under test, which has the Go client of its wire
// format. So two programs must agree on the work behind a name: rename a measurement whose work changes.
type regressionCase struct {
	name       string
	interfaces []string
	run        func(*trial) error
}

var (
	bothInterfaces = []string{mountInterface, clientInterface}
	mountOnly      = []string{mountInterface}
)

// regressionCases ends with the failover, because the leaders move for some time after it.
var regressionCases = []regressionCase{
	{"creates", bothInterfaces, (*trial).runCreates},
	{"saves", bothInterfaces, (*trial).runSaves},
	{"writes", bothInterfaces, (*trial).runWrites},
	{"turns", mountOnly, (*trial).runTurns},
	{"remote-changes", bothInterfaces, (*trial).runRemoteChanges},
	{"locks", bothInterfaces, (*trial).runLocks},
	{"listings", bothInterfaces, (*trial).runListings},
	{"loads", bothInterfaces, (*trial).runLoads},
	{"handover", mountOnly, (*trial).runHandover},
	{"streams", bothInterfaces, (*trial).runStreams},
	{"frames", bothInterfaces, (*trial).runFrames},
	{"moves", bothInterfaces, (*trial).runMoves},
	{"tree-commands", mountOnly, (*trial).runTreeCommands},
	{"tools", mountOnly, (*trial).runTools},
	{"copies", mountOnly, (*trial).runCopies},
	{"mappings", mountOnly, (*trial).runMappings},
	{"overwrites", mountOnly, (*trial).runOverwrites},
	{"failover", bothInterfaces, (*trial).runFailover},
}

// ListRegressionCases returns the cases of RunRegression, as INTERFACE/NAME.
func ListRegressionCases() (names []string) {
	for _, c := range regressionCases {
		for _, interfaceName := range c.interfaces {
			names = append(names, interfaceName+"/"+c.name)
		}
	}
	return names
}
