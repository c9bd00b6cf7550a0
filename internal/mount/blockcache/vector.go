package blockcache

// maxVectorRuns bounds the runs that a Vector references, and with them its parts. The bytes of
// further runs are copied.
const maxVectorRuns = 32

// Vector is the result of one Read whose cached bytes are referenced instead of copied. The zero
// Vector is empty.
type Vector struct {
	// parts hold the first length bytes of the result.
	parts  [][]byte
	length int
	runs   []*run
}

// addPiece reports whether the vector has taken a reference to the bytes of current. Pieces must be
// added in the order of their positions.
func (vector *Vector) addPiece(current piece, output []byte) bool {
	if vector == nil || len(vector.runs) == maxVectorRuns {
		return false
	}
	current.source.referenceCount.Add(1)
	vector.runs = append(vector.runs, current.source)
	vector.extendParts(output[:current.position])
	for part := range current.iterateParts() {
		vector.parts = append(vector.parts, part)
	}
	vector.length += current.length
	return true
}

func (vector *Vector) extendParts(output []byte) {
	if vector.length < len(output) {
		vector.parts, vector.length = append(vector.parts, output[vector.length:]), len(output)
	}
}

// GetParts returns the result, whose other bytes are in output. output is the argument of Read, cut
// to the length of the result. The parts are valid until Reset, and must not be modified.
func (vector *Vector) GetParts(output []byte) [][]byte {
	vector.extendParts(output)
	return vector.parts
}

// Reset empties the vector. It does nothing if vector is nil.
func (vector *Vector) Reset() {
	if vector == nil {
		return
	}
	for _, referenced := range vector.runs {
		referenced.dropReference()
	}
	clear(vector.parts)
	clear(vector.runs)
	*vector = Vector{parts: vector.parts[:0], runs: vector.runs[:0]}
}
