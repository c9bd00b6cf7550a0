package transport

import (
	"crypto/tls"
	"errors"
	"slices"
	"strings"
)

// ErrGenerationMismatch is the cause of a refused connection between processes of two cluster generations.
var ErrGenerationMismatch = errors.New("the peer has another cluster generation, so one of the two has missed a restore: " +
	"give that one the cluster file of the latest restore, and mount again or, for a node, empty its data directory and restart it")

// A client offers two ALPN names besides its versions. The first is generationPrefix and its generation, and is never
// selected. A server of another generation selects the second, so that both ends know the cause, which an alert would not carry.
const (
	generationPrefix        = "roamfs-generation/"
	otherGenerationProtocol = "roamfs-other-generation"
)

// SetGeneration makes the endpoint refuse each peer whose cluster.Config.Generation is another one. It must precede the first connection.
func (endpoint *Endpoint) SetGeneration(generation string) { endpoint.generation = generation }

// addGenerationCheck completes the config of a client or a server, whose NextProtos has its versions.
func (endpoint *Endpoint) addGenerationCheck(config *tls.Config) {
	serverConfig := config.Clone()
	config.NextProtos = slices.Concat(config.NextProtos, []string{generationPrefix + endpoint.generation, otherGenerationProtocol})
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if findGeneration(hello.SupportedProtos) != endpoint.generation {
			serverConfig.NextProtos = []string{otherGenerationProtocol}
		}
		return serverConfig, nil
	}
}

func findGeneration(protocols []string) string {
	for _, protocol := range protocols {
		if generation, isGeneration := strings.CutPrefix(protocol, generationPrefix); isGeneration {
			return generation
		}
	}
	return ""
}
