// An ERC-20 token with only transfer and balanceOf. Whoever deploys it has 2^128. A balance is in the slot that its owner's address names.
import { concat, parseAbi, size, toEventSelector, toHex } from 'viem'

export const abi = parseAbi(['function transfer(address, uint256) returns (bool)', 'function balanceOf(address) view returns (uint256)'])

const runtime = concat([
  '0x5f3560e01c8063a9059cbb14602957', // for transfer, jump to 0x29
  '0x6370a0823114601c57', // for balanceOf, jump to 0x1c
  '0x5b5f5ffd', // 0x18: revert
  '0x5b600435545f5260205ff30000', // 0x1c: return the balance
  '0x5b602435803354818110601857033355', // 0x29: take the amount from the caller, or revert
  '0x806004355401600435555f52', // give it to the recipient
  '0x600435337f', toEventSelector('Transfer(address,address,uint256)'), '0x60205fa3', // log that
  '0x60015f5260205ff3' // return true
])

export const bytecode = concat(['0x600160801b335560', toHex(size(runtime)), '0x8060105f395ff3', runtime])
