package scenario

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// maxEpollDescriptor bounds the search for a node's epoll instance, which the Go runtime creates at start-up.
const maxEpollDescriptor = 32

// IsDialledBy reports whether the other end of a loopback connection belongs to a process with one of the pid files.
// All nodes dial from one address, and TLS hides their keys, so only the kernel knows (journal/scenario-sites.md).
func IsDialledBy(accepted net.Conn, pidPaths []string) (bool, error) {
	inode, err := getSocketInode(accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr))
	if errors.Is(err, unix.ENOENT) {
		return false, nil // The connection has been reset.
	} else if err != nil {
		return false, err
	}
	entry := fmt.Appendf(nil, " ino:%x ", inode)
	return slices.ContainsFunc(pidPaths, func(path string) bool { return bytes.Contains(readPolledFiles(path), entry) }), nil
}

// readPolledFiles returns the kernel's list of the files in a process's epoll instance, or nil if it is not running.
// That is one read, where /proc/PID/fd needs a system call for each connection.
func readPolledFiles(pidPath string) []byte {
	pid, err := os.ReadFile(pidPath)
	if err != nil {
		return nil
	}
	for descriptor := range maxEpollDescriptor {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%s/fd/%d", pid, descriptor)); target == "anon_inode:[eventpoll]" {
			content, _ := os.ReadFile(fmt.Sprintf("/proc/%s/fdinfo/%d", pid, descriptor))
			return content
		}
	}
	return nil
}

// socketQuery is a netlink message with struct inet_diag_req_v2 (sock_diag(7)). Ports and addresses are big-endian.
type socketQuery struct {
	Header                      unix.NlMsghdr
	Family, Protocol            uint8
	_                           [2]byte
	States                      uint32
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	_                           uint32
	Cookie                      uint64
}

// getSocketInode looks up one IPv4 TCP socket. /proc/net/tcp would list all of the machine's.
func getSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	// inodeOffset is that of idiag_inode in struct inet_diag_msg.
	const inodeOffset, noCookie = 68, ^uint64(0)
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: noCookie}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(query.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(query.RemotePort[:], uint16(remote.Port))
	copy(query.LocalAddress[:], local.IP.To4())
	copy(query.RemoteAddress[:], remote.IP.To4())

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag")
	defer socket.Close()
	if err := binary.Write(socket, binary.NativeEndian, query); err != nil {
		return 0, err
	}
	reply := make([]byte, os.Getpagesize())
	if _, err := socket.Read(reply); err != nil {
		return 0, err
	}
	payload := reply[unix.NLMSG_HDRLEN:]
	if messageType := binary.NativeEndian.Uint16(reply[4:]); messageType == unix.NLMSG_ERROR {
		return 0, unix.Errno(-int32(binary.NativeEndian.Uint32(payload)))
	}
	return binary.NativeEndian.Uint32(payload[inodeOffset:]), nil
}
