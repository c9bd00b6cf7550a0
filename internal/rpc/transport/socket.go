package transport

import (
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// socketBufferLength is the amount of ciphertext that one system call moves during a bulk transfer.
const socketBufferLength = 256 << 10

// socket buffers beneath TLS, which would otherwise make one system call per 16 KiB record. It holds
// pooled buffers only while they contain data.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// hasReceived is set by every read and cleared by the monitor.
	hasReceived atomic.Bool
	// lastRead is the clock.Instant of the latest read.
	lastRead atomic.Int64
	// writtenBytes is the length of the outgoing stream, with the handshake and the output buffer.
	writtenBytes atomic.Int64
	// isTurnToWrite is set by every read and cleared by the next frame, which is probably an answer
	// that somebody waits for and not part of a burst.
	isTurnToWrite atomic.Bool
	// isBlocked is true while a write waits for space in the kernel's buffer.
	isBlocked atomic.Bool

	// These belong to the reader goroutine.
	isReadingBulk bool
	input, unread []byte // unread is a suffix of the filled part of input.

	// beforeHandshakeWrite belongs to the goroutine of the handshake.
	beforeHandshakeWrite func()
	// isBuffering is false during the handshake and constant afterwards.
	isBuffering bool
	// outputMutex is needed because TLS also writes from Read, to send alerts.
	outputMutex sync.Mutex
	output      []byte
}

func newSocket(conn net.Conn) (*socket, error) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("connection has type %T, expected *net.TCPConn", conn)
	}
	raw, err := tcp.SyscallConn()
	return &socket{Conn: conn, raw: raw, beforeHandshakeWrite: func() {}}, err
}

func (s *socket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		if !s.isReadingBulk {
			return s.readDirectly(buffer)
		}
		s.input = GetBuffer(socketBufferLength)
		length, err := s.readDirectly(s.input)
		if err != nil {
			return 0, err
		}
		s.unread = s.input[:length]
	}
	length := copy(buffer, s.unread)
	if s.unread = s.unread[length:]; len(s.unread) == 0 {
		PutBuffer(s.input)
		s.input, s.unread = nil, nil
	}
	return length, nil
}

func (s *socket) readDirectly(buffer []byte) (int, error) {
	length, err := readRaw(s.raw, buffer)
	if length > 0 {
		s.hasReceived.Store(true)
		s.lastRead.Store(int64(clock.Now()))
		s.isTurnToWrite.Store(true)
	}
	return length, err
}

// Write never blocks after the handshake.
func (s *socket) Write(data []byte) (int, error) {
	s.writtenBytes.Add(int64(len(data)))
	if !s.isBuffering {
		s.beforeHandshakeWrite()
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = GetBuffer(socketBufferLength)[:0]
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

// isFull reports whether another record might not fit the output buffer.
func (s *socket) isFull() bool {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	return len(s.output) > socketBufferLength-recordLength
}

// flushOutput writes the output buffer, blocking as needed.
func (s *socket) flushOutput() error {
	s.outputMutex.Lock()
	output := s.output
	s.output = nil
	s.outputMutex.Unlock()
	if len(output) == 0 {
		return nil
	}
	defer PutBuffer(output)
	length, err := s.tryWrite(output)
	if err == nil && length < len(output) {
		s.isBlocked.Store(true)
		_, err = s.Conn.Write(output[length:])
		s.isBlocked.Store(false)
	}
	return err
}

// tryWrite returns the length of the prefix of data that the kernel accepts at once.
func (s *socket) tryWrite(data []byte) (length int, err error) {
	var errno syscall.Errno
	if err := s.raw.Write(func(descriptor uintptr) bool {
		length, errno = transferRaw(syscall.SYS_WRITE, descriptor, data)
		return true
	}); err != nil || errno == 0 || errno == syscall.EAGAIN {
		return length, err
	}
	return 0, os.NewSyscallError("write", errno)
}

// tryFlush writes what the kernel accepts at once and reports whether that was everything.
func (s *socket) tryFlush() (bool, error) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if length, err := s.tryWrite(s.output); err != nil || length < len(s.output) {
		s.output = s.output[:copy(s.output, s.output[length:])]
		return false, err
	}
	PutBuffer(s.output)
	s.output = nil
	return true, nil
}
