//go:build redis

package e2e

import "testing"

func TestRedisServesTheManualsModel(t *testing.T) { followPages(t, "redis") }
