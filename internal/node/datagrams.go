package node

import (
	"net"
	"sync"

	"leasefs/internal/net/datagram"
)

// startDatagramServer uses the UDP port with the number of the node's TCP port. Without it, it returns nil.
func (p *process) startDatagramServer() *datagram.Server {
	conn, err := datagram.Listen(p.listener.Addr().String())
	if err != nil {
		p.logger.Warn("downloads over lossy links will be slower", "error", err)
		return nil
	}
	server := datagram.NewServer(conn)
	p.serveDatagrams(conn, server.Serve)
	return server
}

func (p *process) startDatagramClient() (*datagram.Client, error) {
	conn, err := datagram.Listen(":0")
	if err != nil {
		return nil, err
	}
	client := datagram.NewClient(conn)
	p.serveDatagrams(conn, client.Serve)
	return client, nil
}

func (p *process) serveDatagrams(conn net.PacketConn, serve func()) {
	var task sync.WaitGroup
	task.Go(serve)
	p.undo.push(func() {
		conn.Close()
		task.Wait()
	})
}
