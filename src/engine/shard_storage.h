#pragma once

#include "engine/pending_segment.h"
#include "engine/step_context.h"
