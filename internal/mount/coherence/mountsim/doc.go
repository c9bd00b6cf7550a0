// Package mountsim runs the real kernelcache.Cache between a model of the kernel and one of a file's owner, on virtual time.
// It has only tests. See docs/testing.md and journal/coherence-model.md.
package mountsim
