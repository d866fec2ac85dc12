#include "textflag.h"

// func sumBlocks(data []byte) uint64
TEXT ·sumBlocks(SB), NOSPLIT, $0-32
	MOVQ     data_base+0(FP), SI
	MOVQ     data_len+8(FP), CX
	VPXOR    Y0, Y0, Y0
	VPXOR    Y1, Y1, Y1
	VPCMPEQD Y2, Y2, Y2
	VPSRLQ   $32, Y2, Y2 // the low half of each lane

block:
	VMOVDQU (SI), Y3
	VMOVDQU 32(SI), Y4
	VPAND   Y3, Y2, Y5
	VPAND   Y4, Y2, Y6
	VPSRLQ  $32, Y3, Y3
	VPSRLQ  $32, Y4, Y4
	VPADDQ  Y3, Y5, Y3
	VPADDQ  Y4, Y6, Y4
	VPADDQ  Y3, Y0, Y0
	VPADDQ  Y4, Y1, Y1
	ADDQ    $64, SI
	SUBQ    $64, CX
	JG      block

	VPADDQ       Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDQ       X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPADDQ       X1, X0, X0
	VMOVQ        X0, AX
	VZEROUPPER
	MOVQ         AX, ret+24(FP)
	RET
