package permission

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"syscall"
)

const (
	allModeBits = 0o7777
	setIDBits   = syscall.S_ISUID | syscall.S_ISGID
	executeBits = 0o111
	// An octal mode with fewer than explicitDigitCount digits keeps the set-ID bits of a directory.
	explicitDigitCount = 5
)

var (
	octalPattern  = regexp.MustCompile(`^[0-7]+$`)
	clausePattern = regexp.MustCompile(`^(?:([ugoa]+)((?:[-+=](?:[ugo]|[rwxXst]*))+)|((?:[-+=](?:[ugo]|[rwxXst]*))*[-+=](?:[0-7]+|[ugo]|[rwxXst]*)))$`)
	actionPattern = regexp.MustCompile(`[-+=][^-+=]*`)

	classBits      = map[rune]uint32{'u': 0o4700, 'g': 0o2070, 'o': 0o1007, 'a': allModeBits}
	permissionBits = map[rune]uint32{'r': 0o444, 'w': 0o222, 'x': executeBits, 's': setIDBits, 't': syscall.S_ISVTX}
	classShifts    = map[string]int{"u": 6, "g": 3, "o": 0}
)

// ModeChange is the MODE of GNU chmod.
type ModeChange []modeAction

// modeAction is one operator with its operand.
type modeAction struct {
	operator byte
	// settableBits limits the operand, and clearedBits is what "=" clears first.
	settableBits, clearedBits uint32
	// keptBits are the set-ID bits that the action leaves to a directory.
	keptBits uint32
	// The operand is bits, the permissions of copiedClass, and with hasConditionalExecute the execute bits of "X".
	bits                  uint32
	copiedClass           string
	hasConditionalExecute bool
}

// ParseModeChange parses an octal or symbolic mode. umask applies to the clauses that name no class.
func ParseModeChange(text string, umask uint32) (change ModeChange, err error) {
	invalid := fmt.Errorf("invalid mode %q, expected one such as 2775 or g+w,o-rwx: %w", text, syscall.EINVAL)
	if octalPattern.MatchString(text) {
		action, isValid := parseOctalAction('=', text)
		if !isValid {
			return nil, invalid
		}
		if len(text) < explicitDigitCount {
			action.keptBits = setIDBits &^ action.bits
		}
		return ModeChange{action}, nil
	}
	for clause := range strings.SplitSeq(text, ",") {
		match := clausePattern.FindStringSubmatch(clause)
		if match == nil {
			return nil, invalid
		}
		for _, actionText := range actionPattern.FindAllString(match[2]+match[3], -1) {
			action, isValid := parseAction(match[1], actionText[0], actionText[1:], umask)
			if !isValid {
				return nil, invalid
			}
			change = append(change, action)
		}
	}
	return change, nil
}

func parseOctalAction(operator byte, digits string) (action modeAction, isValid bool) {
	bits, err := strconv.ParseUint(digits, 8, 12)
	return modeAction{operator: operator, settableBits: allModeBits, clearedBits: allModeBits, bits: uint32(bits)}, err == nil
}

func parseAction(classes string, operator byte, operand string, umask uint32) (action modeAction, isValid bool) {
	if octalPattern.MatchString(operand) {
		return parseOctalAction(operator, operand)
	}
	action = modeAction{operator: operator, hasConditionalExecute: strings.Contains(operand, "X")}
	for _, class := range classes {
		action.settableBits |= classBits[class]
	}
	if action.clearedBits = action.settableBits; classes == "" {
		action.settableBits, action.clearedBits = allModeBits&^umask, allModeBits
	}
	if _, isClass := classShifts[operand]; isClass {
		action.copiedClass = operand
	}
	for _, letter := range operand {
		action.bits |= permissionBits[letter]
	}
	action.keptBits = setIDBits &^ (action.bits & action.clearedBits)
	return action, true
}

// ComputeMode returns the permission bits that change gives to an inode with mode, which includes the file type.
func (change ModeChange) ComputeMode(mode uint32) uint32 {
	isDirectory := mode&syscall.S_IFMT == syscall.S_IFDIR
	mode &= allModeBits
	for _, action := range change {
		operand, changeableBits := action.bits, uint32(allModeBits)
		if isDirectory {
			changeableBits &^= action.keptBits
		}
		if action.copiedClass != "" {
			operand = (mode >> classShifts[action.copiedClass] & 0o7) * executeBits
		}
		if action.hasConditionalExecute && (isDirectory || mode&executeBits != 0) {
			operand |= executeBits
		}
		switch operand &= action.settableBits & changeableBits; action.operator {
		case '=':
			mode = mode&^(action.clearedBits&changeableBits) | operand
		case '+':
			mode |= operand
		default:
			mode &^= operand
		}
	}
	return mode
}
