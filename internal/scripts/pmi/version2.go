package pmi

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"tutti/internal/scripts/step"
)

// lengthDigits is the width of the number that begins a frame.
const lengthDigits = 6

// threadKey marks a request whose reply must say which thread it is for.
const threadKey = "thrid" //nolint:misspell // It is short for thread id.

// serveFrames answers PMI-2 until the client finalizes. Each message is its length, and then
// key=value fields that end in semicolons. One within a value is doubled.
func (c *client) serveFrames() error {
	for {
		request, err := c.readFrame()
		if err != nil {
			return err
		}
		command := request["cmd"]
		if command == "abort" {
			code, _ := strconv.Atoi(request["exitcode"]) // Few clients give one, and the step's is then 1.
			c.abort(code, fmt.Sprintf("aborted: %.200s", request["msg"]))
			continue
		}
		fields, err := c.answerFrame(request)
		if err != nil {
			return err
		}
		reply := "cmd=" + command + "-response;"
		if thread, named := request[threadKey]; named {
			reply += field(threadKey, thread)
		}
		if _, err := fmt.Fprintf(c.out, "%-*d%s%s", lengthDigits, len(reply)+len(fields), reply, fields); err != nil || command == "finalize" {
			return err
		}
	}
}

func (c *client) readFrame() (map[string]string, error) {
	header := make([]byte, lengthDigits)
	if _, err := io.ReadFull(c.in, header); err != nil {
		return nil, err
	}
	length, err := strconv.ParseUint(strings.Trim(string(header), " \x00"), 10, 31)
	if err != nil {
		return nil, unknown(string(header))
	} else if length > longestRequest {
		return nil, errTooLong
	}
	body := make([]byte, length)
	_, err = io.ReadFull(c.in, body)
	return parseFrame(string(body)), err
}

func parseFrame(body string) map[string]string {
	fields := map[string]string{}
	for text := range strings.SplitSeq(strings.ReplaceAll(strings.ReplaceAll(body, "\x00", ""), ";;", "\x00"), ";") {
		key, value, _ := strings.Cut(strings.ReplaceAll(text, "\x00", ";"), "=")
		fields[key] = value
	}
	return fields
}

func field(key string, value any) string {
	return key + "=" + strings.ReplaceAll(fmt.Sprint(value), ";", ";;") + ";"
}

const success = "rc=0;"

func lookedUp(value string, found bool) string {
	if !found {
		return success + "found=FALSE;"
	}
	return success + "found=TRUE;" + field("value", value)
}

func (c *client) answerFrame(request map[string]string) (string, error) {
	switch command, key, size := request["cmd"], request["key"], len(c.world.NodeOf); command {
	case "fullinit":
		return success + "pmi-version=2;pmi-subversion=0;debugged=FALSE;pmiverbose=FALSE;" +
			field("rank", c.rank) + field("size", size) + field("appnum", step.ProgramOf(c.world, c.rank)), nil
	case "job-getid":
		return success + field("jobid", c.name), nil
	case "info-getjobattr":
		if key == "universeSize" {
			return lookedUp(strconv.Itoa(size), true), nil
		}
		return lookedUp(c.get(key)), nil
	case "info-putnodeattr":
		c.putAttribute(key, request["value"])
	case "info-getnodeattr":
		return lookedUp(c.getAttribute(key, strings.EqualFold(request["wait"], "true"))), nil
	case "kvs-put":
		c.put(key, request["value"])
	case "kvs-get":
		return lookedUp(c.get(key)), nil
	case "kvs-fence":
		c.barrier()
	case "ring":
		left, right := c.ring(request["ring-left"], request["ring-right"])
		return success + field("ring-count", c.rank) + field("ring-left", left) + field("ring-right", right), nil
	case "finalize":
		c.leave()
	case "name-publish", "name-unpublish", "name-lookup":
		return "rc=1;errmsg=srun has no name service;", nil
	case "spawn":
		return "", errSpawn
	default:
		return "", unknown(command)
	}
	return success, nil
}
