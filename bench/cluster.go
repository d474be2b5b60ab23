package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// cluster is the server processes of one peer, on loopback.
type cluster struct {
	binary    string
	directory string
	nodes     [nodeCount]clusterNode
	listeners []net.Listener
}

type clusterNode struct {
	name          string
	clientAddress string
	// The node listens for other nodes on peerListenAddress. They dial peerAddress, which is a
	// delay proxy if the case has a round trip.
	peerListenAddress string
	peerAddress       string
	command           *exec.Cmd
}

// newCluster allocates addresses and starts the delay proxies. The caller must call stop, also
// after an error.
func newCluster(binary, directory string, roundTrip time.Duration) (*cluster, error) {
	c := &cluster{binary: binary, directory: directory}
	// On a loopback address of its own, no other program takes a port between its allocation here
	// and the start of its server.
	host := fmt.Sprintf("127.%d.%d.1:0", 1+rand.N(254), rand.N(256))
	var listenErr error
	listen := func() (net.Listener, string) {
		listener, err := net.Listen("tcp", host)
		if err != nil {
			listenErr = err
			return nil, ""
		}
		c.listeners = append(c.listeners, listener)
		return listener, listener.Addr().String()
	}
	for index := range c.nodes {
		node := &c.nodes[index]
		node.name = fmt.Sprintf("node%d", index)
		_, node.clientAddress = listen()
		_, node.peerListenAddress = listen()
		node.peerAddress = node.peerListenAddress
	}
	serverListeners := c.listeners
	for index := range c.nodes {
		if node := &c.nodes[index]; roundTrip > 0 {
			var proxy net.Listener
			proxy, node.peerAddress = listen()
			if proxy != nil {
				go serveDelayProxy(proxy, node.peerListenAddress, roundTrip/2)
			}
		}
	}
	for _, listener := range serverListeners {
		listener.Close()
	}
	return c, listenErr
}

func (c *cluster) getDataDirectory(node *clusterNode) string {
	return filepath.Join(c.directory, node.name)
}

// startServer starts the process of node. GOGC and maxProcs are tuning; README.md has the trials.
func (c *cluster) startServer(node *clusterNode, maxProcs int, arguments ...string) error {
	logFile, err := os.Create(c.getDataDirectory(node) + ".log")
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(c.binary, arguments...)
	command.Env = []string{"GOGC=400", fmt.Sprintf("GOMAXPROCS=%d", maxProcs)}
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	node.command = command
	return nil
}

// readLogTail returns the end of the log of the first node, for error messages.
func (c *cluster) readLogTail() string {
	const maxTailSize = 2000
	content, err := os.ReadFile(c.getDataDirectory(&c.nodes[0]) + ".log")
	if err != nil {
		return err.Error()
	}
	return string(content[max(0, len(content)-maxTailSize):])
}

// injectFault kills node, or pauses it for benchmark.PauseDuration.
func (n *clusterNode) injectFault(ctx context.Context, benchmark benchmarkCase) error {
	if benchmark.Fault == killFault {
		return n.command.Process.Kill()
	}
	return errors.Join(
		n.command.Process.Signal(syscall.SIGSTOP),
		sleepUntil(ctx, time.Now().Add(benchmark.PauseDuration)),
		n.command.Process.Signal(syscall.SIGCONT))
}

func (c *cluster) stop() {
	for _, listener := range c.listeners {
		listener.Close()
	}
	for _, node := range c.nodes {
		if node.command != nil {
			_ = node.command.Process.Kill() // It fails only if the process has already exited.
			_ = node.command.Wait()         // The error is the signal.
		}
	}
}
