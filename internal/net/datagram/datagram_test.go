package datagram

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

var testAddress = netip.MustParseAddrPort("192.0.2.1:7400")

// recordingConn keeps the packets that are written, and sends nothing.
type recordingConn struct {
	net.PacketConn
	packets [][]byte
}

func (c *recordingConn) WriteTo(packet []byte, _ net.Addr) (int, error) {
	c.packets = append(c.packets, bytes.Clone(packet))
	return len(packet), nil
}

// sendMessage returns the packets of a transfer at bytesPerSecond, which have not been delivered.
func sendMessage(t *testing.T, message []byte, needsParity bool, bytesPerSecond uint32) (*Sender, *Receiver, [][]byte) {
	conn := &recordingConn{}
	server, client := NewServer(conn), NewClient(nil)
	client.paths[testAddress] = &path{token: server.issueToken(testAddress), tokenTime: time.Now()}
	receiver := client.NewReceiver(testAddress, needsParity)
	t.Cleanup(receiver.Close)
	sender := server.NewSender(receiver.Offer, message)
	for sender.SentCount < sender.GetShardCount() {
		require.NoError(t, sender.SendNext(t.Context(), bytesPerSecond))
	}
	return sender, receiver, conn.packets
}

func generateMessage(byteCount int) []byte {
	message := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(message)
	return message
}

var testSizes = []int{1, ShardBytes, ShardBytes + 1, 50_000, maxBlockDataCount * ShardBytes, maxBlockDataCount*ShardBytes + 1, 1 << 20}

func TestParityReplacesLostShardsWithoutTheStream(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, size := range testSizes {
		message := generateMessage(size)
		sender, receiver, packets := sendMessage(t, message, true, 1e9)
		require.Positive(t, sender.ParityCount)
		for index := 0; index < len(packets); index = sender.findBlock(index).end {
			b := sender.findBlock(index)
			for _, position := range random.Perm(b.end - b.start)[:b.dataCount] {
				receiver.addPacket(bytes.Clone(packets[index+position]))
				receiver.addPacket(packets[index+position])
			}
		}
		require.True(t, bytes.Equal(message, receiver.GetProgress().Prefix), "size %d", size)
	}
}

func TestRepairsCompleteAMessageAtAnyLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(2, 0))
		for range 100 {
			message, loss := generateMessage(testSizes[random.IntN(len(testSizes))]), []float64{0, 0.01, 0.05, 0.5, 1}[random.IntN(5)]
			sender, receiver, packets := sendMessage(t, message, random.IntN(2) == 0, 1e9)
			lostCount := 0
			for _, packet := range packets {
				if random.Float64() < loss {
					packet[random.IntN(len(packet))]++
					lostCount++
				}
				receiver.addPacket(packet)
			}
			require.True(t, bytes.HasPrefix(message, receiver.GetProgress().Prefix))
			response := &api.ReadChunksResponse{
				TotalBytes: uint32(len(message)), Datagrams: &api.DatagramReport{ParityCount: uint32(sender.ParityCount), SentCount: uint32(sender.SentCount)},
			}
			missing, err := receiver.AddReport(t.Context(), response)
			require.NoError(t, err)
			require.LessOrEqual(t, len(missing), lostCount)
			for _, index := range missing {
				shard, err := sender.GetRepair(index)
				require.NoError(t, err)
				response.Frame, response.Datagrams.RepairedShards = append(response.Frame, shard...), append(response.Datagrams.RepairedShards, index)
			}
			missing, err = receiver.AddReport(t.Context(), response)
			require.NoError(t, err)
			require.Empty(t, missing)
			progress := receiver.GetProgress()
			require.True(t, bytes.Equal(message, progress.Prefix))
			require.Equal(t, progress.TotalBytes, progress.PassedBytes)
		}
	})
}

func TestSenderEncryptsAndPaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		message, startTime := generateMessage(1_000_000), time.Now()
		_, _, packets := sendMessage(t, message, false, 1_000_000)
		require.InDelta(t, time.Second, time.Since(startTime), float64(3*maxBurstTime))
		require.False(t, bytes.Contains(packets[0], message[:16]))
	})
}

func TestSenderNeedsARecentTokenOfItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(nil)
		offer := &api.DatagramOffer{AddressToken: server.issueToken(testAddress), Key: generateBytes(keyBytes)}
		require.NotNil(t, server.NewSender(offer, []byte{1}))
		require.Nil(t, NewServer(nil).NewSender(offer, []byte{1}))
		require.Nil(t, server.NewSender(&api.DatagramOffer{Key: offer.Key}, []byte{1}))
		time.Sleep(tokenLifetime)
		require.Nil(t, server.NewSender(offer, []byte{1}))
	})
}

func TestUnansweredProbesBecomeRare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := &recordingConn{}
		client := NewClient(conn)
		for range 3600 {
			client.Probe(testAddress)
			time.Sleep(time.Second)
		}
		require.Len(t, conn.packets, 20)
		require.Nil(t, client.NewReceiver(testAddress, true))
	})
}
