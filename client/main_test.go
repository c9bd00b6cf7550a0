package client_test

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunTests(m) }
