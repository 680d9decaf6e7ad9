package parent

import "os"

var knob = os.Getenv("CHOOSE")
